package conformance

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
)

// directClient is a connection of the direct port that records what it receives.
type directClient struct {
	*direct.Conn
	hello *types.Hello

	mutex    sync.Mutex // guards the fields below
	messages []direct.Message
	// closeCause is nil while the connection is open.
	closeCause error
}

func (c *directClient) receiveAll() {
	for {
		message, err := c.Receive()
		c.mutex.Lock()
		if c.closeCause = err; err == nil {
			c.messages = append(c.messages, message)
		}
		c.mutex.Unlock()
		if err != nil {
			return
		}
	}
}

func (c *directClient) observe() (messages []direct.Message, closeCause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.messages, c.closeCause
}

// getMessages returns the received messages of type T.
func getMessages[T direct.Message](c *directClient) (matches []T) {
	messages, _ := c.observe()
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
		_, closeCause := c.observe()
		isFound := slices.ContainsFunc(getMessages[T](c), isMatch)
		h.require(isFound || closeCause == nil, "%s: the connection ended: %v", description, closeCause)
		return isFound
	})
	messages := getMessages[T](c)
	return messages[slices.IndexFunc(messages, isMatch)]
}

func (h *harness) waitForClose(description string, c *directClient) (closeCause error) {
	h.waitUntil(description+": the node closes the direct connection", func() bool {
		_, closeCause = c.observe()
		return closeCause != nil
	})
	return closeCause
}

func (h *harness) newIdentity(key ed25519.PrivateKey, hello *types.Hello) *direct.Identity {
	return must(direct.NewIdentity(key, direct.Hello(*hello)))(h)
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
func (h *harness) connectDirect(role uint8) *directClient {
	key := h.newKey()
	client := must(h.dialDirect(key, h.newHello(newCredential(role, key))))(h)
	go client.receiveAll()
	return client
}

func (h *harness) sendFrame(c *directClient, message direct.Message) {
	h.requireNoError(c.Send(message), "send a direct frame")
}

func (h *harness) attachSigner(groupID uint64) *directClient {
	signer := h.connectDirect(types.RoleSigner)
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
