package p2p

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

type agedConnection struct {
	network.Conn
	age      time.Duration
	isClosed bool
}

func (c *agedConnection) Stat() network.ConnStats {
	return network.ConnStats{Stats: network.Stats{Opened: time.Now().Add(-c.age)}}
}

func (c *agedConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestNewConnectionReplacesAMuchOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dead, simultaneous, newest := &agedConnection{age: 10 * time.Second}, &agedConnection{age: 9 * time.Second}, new(agedConnection)
		(&peer{writers: map[network.Conn]*sessionWriter{dead: nil, simultaneous: nil, newest: nil}}).closeExcessConnections()
		synctest.Wait()
		if !dead.isClosed || simultaneous.isClosed || newest.isClosed {
			t.Errorf("is_closed=%t, %t and %t by age, expected only the oldest", dead.isClosed, simultaneous.isClosed, newest.isClosed)
		}
	})
}
