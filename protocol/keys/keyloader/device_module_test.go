package keyloader

import (
	"testing"
	"time"
)

func TestResetBehindAHungCallDoesNotBlockOtherKeys(t *testing.T) {
	module := newDeviceModule(nil)
	started, finished := make(chan struct{}), make(chan error, 2)
	runOperation := func(operation func()) {
		_, err := (&deviceKey{module: module, session: 1}).runInSession(func() ([]byte, error) {
			operation()
			return nil, nil
		})
		finished <- err
	}
	go runOperation(func() {
		close(started)
		<-t.Context().Done()
	})
	<-started
	go func() {
		module.resetLibrary()
		runOperation(func() {})
	}()
	select {
	case err := <-finished:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("the second key is blocked, expected the reset to time out")
	}
}
