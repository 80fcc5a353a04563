package signer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxQueuedFrames bounds what waits for a slow node. At most a few of them are blocks, because a
// node that does not answer stops being usable.
const maxQueuedFrames = 64

var errQueueFull = fmt.Errorf("more than %d frames are queued for the node", maxQueuedFrames)

// dialer holds what every connection presents. It is safe for concurrent use.
type dialer struct {
	identity       *direct.Identity
	credentialPath string
	member         uint64
	// refusalCount selects a line of the credential file: the last, and after each refusal the next in rotation.
	refusalCount   atomic.Uint64
	lastAcceptance atomic.Pointer[acceptance]
}

func newDialer(config *signerconfig.File, network *networkdir.Network, client string) (*dialer, error) {
	key, err := keys.ReadEd25519File(config.SignerKey)
	if err != nil {
		return nil, err
	}
	credentials, err := keys.ReadCredentialFile(config.Credential)
	if err != nil {
		return nil, err
	}
	publicKey := types.EdKey(key.Public().(ed25519.PublicKey))
	for _, signed := range credentials {
		if credential := signed.Credential; credential.Role != types.RoleSigner || credential.Subject != publicKey {
			return nil, fmt.Errorf("CRED-1: %s has role=%d subject=%#x, expected role %d and signer-key's public key %s",
				config.Credential, credential.Role, credential.Subject, types.RoleSigner, publicKey)
		}
		if config.Member != nil && signed.Credential.Member != *config.Member {
			return nil, fmt.Errorf("SIGNER-NODES-1: %s has member=%d, expected the configured member %d; `puddlewick member configure` rewrites both files",
				config.Credential, signed.Credential.Member, *config.Member)
		}
	}
	identity, err := direct.NewIdentity(key,
		direct.Hello{GenesisRoot: network.GenesisRoot, Config: network.Config, Client: []byte(client), HighestVersion: types.LatestVersion})
	return &dialer{identity: identity, credentialPath: config.Credential, member: credentials[0].Credential.Member}, err
}

// link is one attempt to connect to a node, and the resulting connection.
type link struct {
	node   int
	frames chan []byte
	// fail ends the link, which then reports the cause as its last event.
	fail context.CancelCauseFunc
	// detach ends the link without a further event.
	detach context.CancelFunc
}

// linkEvent has one of hello, message and err.
type linkEvent struct {
	link    *link
	hello   *direct.Hello
	message direct.Message
	err     error
}

func (l *link) queueFrame(frame []byte) {
	select {
	case l.frames <- frame:
	default:
		l.fail(errQueueFull)
	}
}

func (p *process) openLink(ctx context.Context, node int) {
	attached, detach := context.WithCancel(ctx)
	running, fail := context.WithCancelCause(attached)
	l := &link{node: node, frames: make(chan []byte, maxQueuedFrames), fail: fail, detach: detach}
	p.links[node] = l
	p.faults.failIfBlocked(l, p.config.Nodes[node].PublicKey)
	postEvent := func(event linkEvent) {
		event.link = l
		p.faults.deliverMessage(event.message, func() {
			select {
			case p.events <- event:
			case <-attached.Done():
			}
		})
	}
	p.goroutines.Go(func() {
		fail(p.dialer.runLink(running, l, p.config.Nodes[node], postEvent))
		postEvent(linkEvent{err: context.Cause(running)})
	})
}

func (p *process) closeLink(node int) {
	p.links[node].detach()
	delete(p.links, node)
}

// runLink connects and then reads messages until the connection fails or ctx ends.
func (d *dialer) runLink(ctx context.Context, l *link, node signerconfig.Node, postEvent func(linkEvent)) error {
	// The file is read each time, so that a renewed credential needs no restart.
	credentials, err := keys.ReadCredentialFile(d.credentialPath)
	if err != nil {
		return err
	}
	refusalCount, count := d.refusalCount.Load(), uint64(len(credentials))
	credential := credentials[(count-1+refusalCount)%count]
	recordAcceptance := sync.OnceFunc(func() { d.lastAcceptance.Store(&acceptance{credential, credentials}) })
	conn, err := d.identity.WithCredential(credential).Dial(ctx, node.Address, node.PublicKey)
	if err == nil {
		context.AfterFunc(ctx, conn.Close)
		go writeFrames(ctx, conn, l.frames)
		postEvent(linkEvent{hello: conn.RemoteHello})
	}
	for err == nil {
		var message direct.Message
		message, err = conn.Receive()
		if status, isStatus := message.(*direct.NodeStatus); err == nil && isStatus && status.State == direct.StateReady {
			recordAcceptance()
		}
		if err == nil {
			postEvent(linkEvent{message: message})
		}
	}
	if goodbye, isGoodbye := errors.AsType[*direct.GoodbyeError](err); isGoodbye && goodbye.Reason == types.ReasonBadCredential {
		// Several links may be refused for one credential; only the first counts.
		d.refusalCount.CompareAndSwap(refusalCount, refusalCount+1)
	}
	return err
}

// writeFrames leaves a write error to the reader, which sees the same failure after any Goodbye that preceded it.
func writeFrames(ctx context.Context, conn *direct.Conn, frames <-chan []byte) {
	for {
		select {
		case frame := <-frames:
			if conn.SendFrame(frame) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
