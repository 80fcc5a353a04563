package direct

import (
	"context"

	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxQueuedFrames is the limit of SERVE-8.
	maxQueuedFrames = 64
	maxQueuedJobs   = 4
)

type frame struct {
	kind    byte
	payload []byte
}

// serveSigner runs a signer's connection with one goroutine each for reading, writing and jobs.
func (c *connection) serveSigner(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	output, jobs := make(chan frame, maxQueuedFrames), make(chan *core.Job, maxQueuedJobs)
	defer close(jobs)
	signer := c.Core.Signers.Connect(func(kind byte, payload []byte) {
		select {
		case output <- frame{kind, payload}:
		default:
			c.close()
		}
	})
	defer signer.Disconnect()
	go c.writeFrames(ctx, output)
	go func() {
		for job := range jobs {
			wake.WaitUntil(&c.Signals.Chain, job.GetWait(), func() bool { return job.GetWait() <= 0 })
			job.Run()
		}
	}()
	return c.readFrames(0, func(kind byte, payload []byte) error {
		job, err := signer.HandleFrame(kind, payload)
		switch {
		case job != nil:
			jobs <- job
		case kind == wire.KindAttach:
			c.Signals.Signers.Notify()
		case kind == wire.KindSubmitVote: // It may have lowered the node's turn.
			c.Signals.Votes.Notify()
		}
		return err
	})
}

func (c *connection) writeFrames(ctx context.Context, output <-chan frame) {
	for {
		select {
		case <-ctx.Done():
			return
		case queued := <-output:
			if c.write(queued.kind, queued.payload) != nil {
				c.close()
				return
			}
		}
	}
}
