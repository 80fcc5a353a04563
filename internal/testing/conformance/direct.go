package conformance

import (
	"context"
	"errors"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
)

// directClient is a connection of the direct port that records what it receives.
type directClient struct {
	*direct.Conn
	hello *types.Hello
	// linkState, if not nil, answers the first LinkState.
	linkState *direct.LinkState

	mutex    sync.Mutex // guards the fields below
	messages []direct.Message
	// closeCause is nil while the connection is open.
	closeCause error
}

func (c *directClient) receiveAll() {
	for {
		message, err := c.Receive()
		c.mutex.Lock()
		c.closeCause = err
		if err == nil {
			c.messages = append(c.messages, message)
		}
		c.mutex.Unlock()
		if err != nil {
			return
		}
		if message.FrameKind() == direct.KindLinkState && c.linkState != nil {
			_ = c.Send(c.linkState) // After a failure, the next read fails too.
			c.linkState = nil
		}
	}
}

func (c *directClient) getMessages() (messages []direct.Message, closeCause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.messages, c.closeCause
}

// getMessages returns the received messages of type T.
func getMessages[T direct.Message](c *directClient) (matches []T) {
	messages, _ := c.getMessages()
	for _, message := range messages {
		if match, isMatch := message.(T); isMatch {
			matches = append(matches, match)
		}
	}
	return matches
}

// waitForFrame returns the first received message of type T for which isMatch is true.
func waitForFrame[T direct.Message](h *harness, description string, c *directClient, isMatch func(T) bool) T {
	h.waitUntil(description, func() bool {
		_, closeCause := c.getMessages()
		isFound := slices.ContainsFunc(getMessages[T](c), isMatch)
		h.requireTrue(isFound || closeCause == nil, "%s: the connection ended: %v", description, closeCause)
		return isFound
	})
	messages := getMessages[T](c)
	return messages[slices.IndexFunc(messages, isMatch)]
}

func (h *harness) waitForClose(description string, c *directClient) (closeCause error) {
	h.waitUntil(description+": the node closes the direct connection", func() bool {
		_, closeCause = c.getMessages()
		return closeCause != nil
	})
	return closeCause
}

func (h *harness) newIdentity(key ed25519.PrivateKey, hello *types.Hello) *direct.Identity {
	return requireValue(direct.NewIdentity(key, direct.Hello(*hello)))(h)
}

// dialDirect exchanges Hello with the node's direct port, and reads nothing more.
func (h *harness) dialDirect(key ed25519.PrivateKey, hello *types.Hello) (*directClient, error) {
	conn, err := h.newIdentity(key, hello).Dial(h.ctx, h.node.directAddress, h.node.peerAddress.PublicKey)
	if err == nil {
		h.cleanups = append(h.cleanups, conn.Close)
	}
	return &directClient{Conn: conn, hello: hello}, err
}

// connectDirect returns a recording connection with a valid credential of role.
func (h *harness) connectDirect(member uint64, role uint8) *directClient {
	key := h.newKey()
	client := requireValue(h.dialDirect(key, h.newMemberHello(member, role, key)))(h)
	go client.receiveAll()
	return client
}

func (h *harness) sendFrame(c *directClient, message direct.Message) {
	h.requireNoError(c.Send(message), "send a direct frame")
}

func (h *harness) attachSigner(groupID uint64) *directClient {
	signer := h.connectDirect(h.getState().Core.Groups[groupID].Member, types.RoleSigner)
	h.sendFrame(signer, &direct.Attach{GroupID: groupID})
	waitForFrame(h, "SERVE-1: NodeStatus after Attach", signer, func(*direct.NodeStatus) bool { return true })
	return signer
}

// exchangeFrames sends request, and returns the next message of type T.
func exchangeFrames[T interface {
	comparable
	direct.Message
}](h *harness, signer *directClient, request direct.Message) T {
	earlier := getMessages[T](signer)
	h.sendFrame(signer, request)
	return waitForFrame(h, "SERVE-5: every request gets an answer", signer, func(message T) bool { return !slices.Contains(earlier, message) })
}

func (c *directClient) isClosed() bool {
	_, closeCause := c.getMessages()
	return closeCause != nil
}

func countOpen(clients []*directClient) int {
	return len(slices.DeleteFunc(slices.Clone(clients), (*directClient).isClosed))
}

// waitForDirectGoodbye waits until the node closes the connection, and expects a Goodbye with reason and texts.
func (h *harness) waitForDirectGoodbye(description string, c *directClient, reason uint8, texts ...string) {
	cause := h.waitForClose(description, c)
	goodbye, isGoodbye := errors.AsType[*direct.GoodbyeError](cause)
	h.requireTrue(isGoodbye, "%s: the connection ended with %v, expected Goodbye", description, cause)
	h.expectGoodbye(description, types.Goodbye(goodbye.Goodbye), reason, texts...)
}

// countFrames returns how many received messages equal expected.
func countFrames[T direct.Message](c *directClient, expected T) int {
	return len(slices.DeleteFunc(getMessages[T](c), func(message T) bool { return !reflect.DeepEqual(message, expected) }))
}

func waitForEqualFrame[T direct.Message](h *harness, description string, c *directClient, expected T) {
	waitForFrame(h, description, c, func(message T) bool { return reflect.DeepEqual(message, expected) })
}

// openPort listens on loopback until the case ends, and returns the address.
func (h *harness) openPort(serve func(net.Conn)) string {
	listener := requireValue(net.Listen("tcp4", "127.0.0.1:0"))(h)
	context.AfterFunc(h.ctx, func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serve(socket)
		}
	}()
	return listener.Addr().String()
}

// openRefusingPort returns an address of the case's own at which every dial fails.
func (h *harness) openRefusingPort() string {
	return h.openPort(func(socket net.Conn) { _ = socket.Close() })
}

// directServer is a direct port that the node dials. It accepts each link.
type directServer struct {
	key     types.EdKey
	address string

	mutex   sync.Mutex // guards clients
	clients []*directClient
}

// startDirectServer opens the direct port of a peer, and writes its address into options.Hello.
func (h *harness) startDirectServer(options testpeer.Options) *directServer {
	return h.startDelayedDirectServer(options, func(*net.TCPConn) {})
}

// startDelayedDirectServer is startDirectServer that calls beforeReading after each handshake.
func (h *harness) startDelayedDirectServer(options testpeer.Options, beforeReading func(*net.TCPConn)) *directServer {
	server := &directServer{key: ed25519.GetPublicKey(options.Key)}
	var identity atomic.Pointer[direct.Identity]
	server.address = h.openPort(func(socket net.Conn) {
		conn, err := identity.Load().Accept(h.ctx, socket)
		if err != nil {
			return
		}
		client := &directClient{Conn: conn, linkState: newLinkState(options.Hello, 1)}
		server.mutex.Lock()
		server.clients = append(server.clients, client)
		server.mutex.Unlock()
		beforeReading(socket.(*net.TCPConn))
		client.receiveAll() // It ends when the node is stopped.
		conn.Close()
	})
	options.Hello.PeerAddress, options.Hello.DirectAddress = []byte(h.openRefusingPort()), []byte(server.address)
	identity.Store(h.newIdentity(options.Key, options.Hello))
	return server
}

func (s *directServer) getClients() []*directClient {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clients
}
