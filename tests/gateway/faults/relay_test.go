//go:build gatewayfaults && linux

package faults_test

import (
	"bufio"
	"io"
	"net"
	"time"

	"puddlewick.example/puddlewick/internal/testing/scenario"
	"puddlewick.example/puddlewick/sdk"
)

const partitionPollInterval = 10 * time.Millisecond

// startRelay forwards connections to target. While the dialling process is in another partition, it holds their data as a lost link does.
func (n *network) startRelay(listenAddress string, target *process, targetAddress string) string {
	listener, err := net.Listen("tcp", listenAddress)
	n.Must(err)
	n.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go n.relayConnection(client, target, targetAddress)
		}
	}()
	return listener.Addr().String()
}

func (n *network) relayConnection(client net.Conn, target *process, targetAddress string) {
	defer client.Close()
	// The dialling side sends first. By then it polls its socket, which findDialler relies on.
	clientReader := bufio.NewReader(client)
	if _, err := clientReader.Peek(1); err != nil {
		return
	}
	dialler := n.findDialler(client)
	if dialler == nil { // It has exited, or closed the socket.
		return
	}
	server, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	defer server.Close()
	ended := make(chan struct{}, 2)
	for destination, source := range map[io.Writer]io.Reader{client: server, server: clientReader} {
		go func() {
			_, _ = io.Copy(&partitionedWriter{n, destination, dialler, target}, source) // Any end closes both sockets.
			ended <- struct{}{}
		}()
	}
	<-ended
}

type partitionedWriter struct {
	network         *network
	destination     io.Writer
	dialler, target *process
}

func (w *partitionedWriter) Write(content []byte) (int, error) {
	for w.dialler.partition.Load() != w.target.partition.Load() {
		w.dialler.heldWriteCount.Add(1)
		w.target.heldWriteCount.Add(1)
		if err := sdk.Sleep(w.network.Ctx, partitionPollInterval); err != nil {
			return 0, err
		}
	}
	return w.destination.Write(content)
}

// findDialler returns the process of this test that owns the other end of client, or nil.
func (n *network) findDialler(client net.Conn) *process {
	for _, p := range append(n.listProcesses(), &n.testProcess) {
		isDialler, err := scenario.IsDialledBy(client, []string{n.GetPath(p.name + ".pid")})
		if err != nil {
			n.Errorf("find the process that dialled from address=%s: %v", client.RemoteAddr(), err)
		}
		if isDialler {
			return p
		}
	}
	return nil
}
