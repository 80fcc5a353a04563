package direct

import (
	"errors"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxQueuedSignerFrames times the segment limit is the limit of SERVE-8.
	maxQueuedSignerFrames = 64
	// maxQueuedJobs exceeds the requests that one slot admits, so that votes are read behind any of them.
	maxQueuedJobs  = 16
	signerBanSlots = 8
)

// signerConnection implements core.SignerConnection.
type signerConnection struct{ *connection }

func (c signerConnection) Send(frames ...wire.Frame) {
	c.connection.Send(c.server.Faults.DistortSignerFrames(frames)...)
}

// serveSigner runs a signer's connection, with a second goroutine for its jobs.
func (s *Server) serveSigner(c *connection) error {
	if s.isSignerBanned(c.key) {
		c.sendGoodbye(&wire.Goodbye{Reason: wire.ReasonViolation})
		return errors.New("GRID-BAN-1: the signer is banned")
	}
	if err := c.enableQueue(func() int { return maxQueuedSignerFrames * s.Core.Chain.GetSegmentLimit() }); err != nil {
		return err
	}
	signer, err := s.Core.Signers.ConnectSigner(c.key, c.member, signerConnection{c})
	if err != nil {
		c.Refuse(err)
		return err
	}
	defer signer.Disconnect()
	jobs := make(chan *core.Job, maxQueuedJobs)
	defer close(jobs)
	runJob := func(job *core.Job) {
		wake.WaitUntilDue(&s.Core.Signals.Jobs, job.GetWait)
		job.Run()
	}
	go func() {
		for job := range jobs {
			runJob(job)
		}
	}()
	return c.readFrames(func(frame wire.Frame) error {
		s.Faults.InspectVote(s.Core, frame)
		job, err := signer.HandleFrame(frame.Kind, frame.Payload)
		if job != nil && job.IsConcurrent {
			go runJob(job)
		} else if job != nil {
			jobs <- job
		}
		return err
	})
}

func (s *Server) isSignerBanned(key types.EdKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.bannedSigners[key])
}

// BanOrigin closes the connections of a link or a signer, and refuses its key for a while (GRID-BAN-1).
func (s *Server) BanOrigin(origin grid.Origin, cause error) {
	s.Logger.Warn("banning an origin of votes", "rule", "GRID-BAN-1", "key", types.FormatHex(origin.Key[:]),
		"member", origin.Member, "is_signer", origin.IsSigner(), "error", cause)
	s.Metrics.BannedLinks.Inc()
	goodbye := &wire.Goodbye{Reason: wire.ReasonViolation, Message: wire.TruncateText(cause.Error())}
	if !origin.IsSigner() {
		s.Links.banLink(origin, goodbye)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bannedSigners[origin.Key] = time.Now().Add(s.Core.Config.Slots(signerBanSlots))
	for c := range s.admitted {
		if c.key == origin.Key && c.credential.Role == wire.RoleSigner {
			c.sendGoodbye(goodbye)
		}
	}
}
