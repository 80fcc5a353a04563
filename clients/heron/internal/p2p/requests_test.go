package p2p

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// pipeStream reads from one end of a net.Pipe.
type pipeStream struct {
	network.Stream
	pipe net.Conn
}

func (s pipeStream) Read(output []byte) (int, error) { return s.pipe.Read(output) }
func (s pipeStream) SetReadDeadline(deadline time.Time) error {
	return s.pipe.SetReadDeadline(deadline)
}

func TestFrameTimesOutOnlyBelowTheMinimumRate(t *testing.T) {
	const timeout = 5 * time.Second
	for bytesPerSecond, expectedErr := range map[int]error{8 << 10: nil, 4 << 10: os.ErrDeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			reader, writer := net.Pipe()
			var writing sync.WaitGroup
			writing.Go(func() {
				for chunk := range slices.Chunk(wire.EncodeFrames(wire.Frame{Payload: make([]byte, 256<<10)}), bytesPerSecond) {
					time.Sleep(time.Second)
					_, _ = writer.Write(chunk) // It fails once the reader has given up.
				}
			})
			progressCount := 0
			ctx := wire.WithProgress(t.Context(), func() { progressCount++ })
			if _, err := readResponseFrame(ctx, pipeStream{pipe: reader}, wire.ChunkFrameLimit, timeout); !errors.Is(err, expectedErr) {
				t.Errorf("bytes_per_second=%d: error=%v, expected %v", bytesPerSecond, err, expectedErr)
			}
			if expectedErr == nil && progressCount != 8 {
				t.Errorf("progress count=%d for 256 KiB, expected 8", progressCount)
			}
			_ = reader.Close()
			writing.Wait()
		})
	}
}
