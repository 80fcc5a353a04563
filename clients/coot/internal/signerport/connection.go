package signerport

import (
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
)

const (
	maxQueuedFrames = 64 // SERVE-8
	// maxRunningTasks frames of one signer are handled at once. Past that, reading waits.
	maxRunningTasks = 8
)

// frameQueue writes to a connection without blocking its callers.
type frameQueue struct {
	connection *direct.Conn
	frames     chan frame
}

type frame struct {
	kind  uint8
	parts [][]byte
}

// send implements SERVE-8.
func (q frameQueue) send(kind uint8, parts ...[]byte) {
	select {
	case q.frames <- frame{kind, parts}:
	default:
		q.connection.Close()
	}
}

func (q frameQueue) writeFrames() {
	for next := range q.frames {
		if q.connection.Write(next.kind, next.parts...) != nil {
			q.connection.Close()
		}
	}
}

func isSignerKind(kind uint8) bool {
	switch kind {
	case direct.KindVote, direct.KindRoute, direct.KindBuildRequest, direct.KindConfirmRequest, direct.KindPublishHeader, direct.KindPublishBlock:
		return true
	}
	return false
}

// Serve serves a signer until its connection fails.
func (p *Port) Serve(connection *direct.Conn) error {
	_, payload, err := connection.Read(func(kind uint8) bool { return kind == direct.KindAttach })
	if err != nil {
		return err
	}
	queue := frameQueue{connection, make(chan frame, maxQueuedFrames)}
	go queue.writeFrames()
	defer close(queue.frames)
	session, err := p.Attach(payload, queue.send)
	if err != nil {
		return err
	}
	defer session.Detach()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for taskSlots := make(chan struct{}, maxRunningTasks); ; {
		kind, payload, err := connection.Read(isSignerKind)
		if err != nil {
			return err
		}
		task, err := session.DecodeTask(kind, payload)
		if err != nil {
			return err
		}
		taskSlots <- struct{}{}
		tasks.Go(func() {
			task()
			<-taskSlots
		})
	}
}
