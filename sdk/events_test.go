package sdk

import (
	"bufio"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestScanEventFollowsTheEventStreamFormat(t *testing.T) {
	lines := bufio.NewScanner(strings.NewReader(": comment\n\nevent:head\r\nid: 1\r\ndata: {\"slot\":\r\ndata:\"7\"}\r\n\r\nevent: block\ndata: {}"))
	if event, err := scanEvent(lines, func() {}); err != nil || event != (Event{Topic: TopicHead, Slot: 7, Position: types.NewPlainPosition(7)}) {
		t.Fatalf("event=%+v, error=%v, expected the head at slot 7", event, err)
	}
	if event, err := scanEvent(lines, func() {}); err == nil {
		t.Fatalf("an unterminated event gave %+v, expected an error", event)
	}
}

func FuzzScanEvent(f *testing.F) {
	f.Add("event: head\ndata: {\"slot\":\"1\"}\n\n")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := scanEvent(bufio.NewScanner(strings.NewReader(text)), func() {}); err == nil && !strings.Contains(text, "data") {
			t.Fatalf("%q gave an event without data", text)
		}
	})
}
