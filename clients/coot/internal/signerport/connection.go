package signerport

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
)

// maxRunningTasks frames of one signer are handled at once. Past that, reading waits.
const maxRunningTasks = 16

func isSignerKind(kind uint8) bool {
	switch kind {
	case direct.KindVote, direct.KindRoute, direct.KindBuildRequest, direct.KindConfirmRequest, direct.KindPublishHeader, direct.KindPublishBlock,
		direct.KindSegmentRequest, direct.KindSignerStatus, direct.KindSignerClock:
		return true
	}
	return direct.IsPollKind(kind)
}

// Serve serves a signer until its connection fails.
func (p *Port) Serve(connection *direct.Conn) error {
	_, payload, err := connection.Read(func(kind uint8) bool { return kind == direct.KindAttach })
	if err != nil {
		return err
	}
	session, err := p.AttachSigner(connection, connection.Key, connection.GetMember(), payload)
	if err != nil {
		return err
	}
	defer session.DetachSigner()
	var tasks errgroup.Group
	tasks.SetLimit(maxRunningTasks)
	for err == nil {
		var kind uint8
		var task func()
		kind, payload, err = connection.Read(isSignerKind)
		if err == nil {
			task, err = session.HandleFrame(kind, payload)
		}
		if task != nil {
			tasks.Go(func() error {
				task()
				return nil
			})
		}
	}
	session.replaceRequest(nil)
	return errors.Join(err, tasks.Wait())
}
