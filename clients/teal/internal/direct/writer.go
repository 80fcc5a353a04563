package direct

import "sync"

// sharedWriter writes the small frames of all connections on one goroutine, in the order in which they were queued. A
// goroutine for each write would cost a start, a stack growth and an exit (journal/teal-cpu.md). When a write has to
// wait for its socket, a new goroutine takes over the queue, so a peer that does not read delays no other.
type sharedWriter struct {
	mutex   sync.Mutex // Guards the fields below, and Connection.waitingWriteCount.
	changed sync.Cond
	queue   []*Connection
	// current is the connection to which the goroutine is writing, or nil.
	current  *Connection
	isClosed bool
}

func startSharedWriter() *sharedWriter {
	w := new(sharedWriter)
	w.changed.L = &w.mutex
	go w.writeQueue()
	return w
}

// addConnection causes one call of writeQueued and then of finishWrite.
func (w *sharedWriter) addConnection(connection *Connection) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = append(w.queue, connection)
	w.changed.Signal()
}

func (w *sharedWriter) writeQueue() {
	for connection := w.takeNext(); connection != nil; connection = w.takeNext() {
		connection.writeQueued()
		w.mutex.Lock()
		isReplaced := w.current != connection
		if !isReplaced {
			w.current = nil
		}
		w.mutex.Unlock()
		connection.finishWrite()
		if isReplaced {
			return
		}
	}
}

// takeNext waits for a connection and makes it the current one. It returns nil after stop.
func (w *sharedWriter) takeNext() *Connection {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for !w.isClosed {
		if len(w.queue) == 0 {
			w.changed.Wait()
			continue
		}
		connection := w.queue[0]
		w.queue[0], w.queue = nil, w.queue[1:]
		if connection.waitingWriteCount == 0 {
			w.current = connection
			return connection
		}
		go connection.writeSeparately()
	}
	return nil
}

// noteWait is called when any write to connection starts or stops waiting for the socket. TLS serializes writes, so that
// of another goroutine, such as the reader's answer to a key update, would block the shared one too.
func (w *sharedWriter) noteWait(connection *Connection, isWaiting bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !isWaiting {
		connection.waitingWriteCount--
		return
	}
	connection.waitingWriteCount++
	if w.current == connection {
		w.current = nil
		go w.writeQueue()
	}
}

func (w *sharedWriter) stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.changed.Signal()
}
