package outbox

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// It is not parallel, because it suspends the whole test process.
func TestPauseOfTheProcessIsNoStall(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes more than stallTimeout")
	}
	script := fmt.Sprintf("kill -STOP %[1]d; sleep %.1[2]f; kill -CONT %[1]d", os.Getpid(), (stallTimeout + stallPollInterval).Seconds())
	l := newLoop("outbox.db")
	l.fileStalls.startCall(syncOperation)
	defer l.fileStalls.endCall(syncOperation)
	_, keyError := callKey(newKeyring(t.Context(), nil, types.Root{}), types.EdKey{}, func() (struct{}, error) {
		defer time.Sleep(3 * stallPollInterval) // The caller polls before the call returns.
		return struct{}{}, exec.Command("sh", "-c", script).Run()
	})
	if fileError := l.checkFile(); keyError != nil || fileError != nil {
		t.Fatalf("the key has error=%v and the file has error=%v, expected none", keyError, fileError)
	}
}
