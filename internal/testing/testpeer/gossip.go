package testpeer

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-msgio"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The peer speaks gossipsub's wire format itself. The library would drop the duplicate, oversized
// and unsolicited messages that a test sends or has to see.

// Message is a gossip message. Topic is a name such as "block".
type Message struct {
	Topic string
	Data  []byte
}

func (p *Peer) openGossip(connection network.Conn) {
	stream, err := p.openStream(connection, gossipProtocol)
	if err != nil {
		return
	}
	p.mutex.Lock()
	p.gossip = &sharedStream{stream: stream}
	p.mutex.Unlock()
	var rpc pb.RPC
	for _, name := range p.options.Topics {
		rpc.Subscriptions = append(rpc.Subscriptions, &pb.RPC_SubOpts{Subscribe: new(true), Topicid: new(p.topicPrefix + name)})
	}
	if len(rpc.Subscriptions) > 0 {
		_ = p.sendRPC(&rpc) // It fails only if the node closed the connection.
	}
}

// Publish sends data on the topic with that name.
func (p *Peer) Publish(name string, data []byte) error {
	return p.sendRPC(&pb.RPC{Publish: []*pb.Message{{Data: data, Topic: new(p.topicPrefix + name)}}})
}

// PublishPadded is Publish with an unknown protobuf field of paddingBytes, which the message id does not cover.
func (p *Peer) PublishPadded(name string, data []byte, paddingBytes int) error {
	const unknownField = 100
	message := &pb.Message{Data: data, Topic: new(p.topicPrefix + name)}
	message.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, unknownField, protowire.BytesType), make([]byte, paddingBytes)))
	return p.sendRPC(&pb.RPC{Publish: []*pb.Message{message}})
}

// RequestMessage sends an IWANT for the message with data on the topic with that name.
func (p *Peer) RequestMessage(name string, data []byte) error {
	return p.sendIWant(computeMessageID(p.topicPrefix+name, data))
}

// computeMessageID implements GOSSIP-1. topic includes its prefix.
func computeMessageID(topic string, data []byte) string {
	digest := sha256.Sum256(append([]byte(topic+"\x00"), data...))
	return string(digest[:20])
}

func (p *Peer) sendIWant(messageIDs ...string) error {
	return p.sendRPC(&pb.RPC{Control: &pb.ControlMessage{Iwant: []*pb.ControlIWant{{MessageIDs: messageIDs}}}})
}

// SendPrune leaves the mesh of the topic with that name, and suggests peers instead.
func (p *Peer) SendPrune(name string, peers ...*pb.PeerInfo) error {
	return p.sendRPC(&pb.RPC{Control: &pb.ControlMessage{Prune: []*pb.ControlPrune{{TopicID: new(p.topicPrefix + name), Peers: peers}}}})
}

func (p *Peer) sendRPC(rpc *pb.RPC) error {
	encoded, err := proto.Marshal(rpc)
	if err != nil {
		return err
	}
	return p.WriteGossip(append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...))
}

// WriteGossip writes data to the gossipsub stream as it is.
func (p *Peer) WriteGossip(data []byte) error {
	p.mutex.Lock()
	stream := p.gossip
	p.mutex.Unlock()
	if stream == nil {
		return ErrNotConnected
	}
	return stream.writeData(data)
}

func (p *Peer) readGossip(stream network.Stream) {
	defer stream.Close()
	reader := msgio.NewVarintReaderSize(stream, largestFrameBytes)
	for {
		encoded, err := reader.ReadMsg()
		if err != nil {
			return
		}
		var rpc pb.RPC
		if err := proto.Unmarshal(encoded, &rpc); err != nil {
			p.recordViolation("GOSSIP-1: undecodable gossipsub RPC: %w", err)
			return
		}
		p.recordObservation(func(o *Observations) { p.applyRPC(o, &rpc) })
		for _, message := range rpc.Publish {
			if message.From != nil || message.Seqno != nil || message.Signature != nil {
				p.recordViolation("GOSSIP-1: a message on topic=%s has an author or a signature, expected StrictNoSign", message.GetTopic())
			}
			if size := len(message.ProtoReflect().GetUnknown()); size > 0 {
				p.recordViolation("GOSSIP-5: a message on topic=%s has %d bytes of unknown fields, expected none", message.GetTopic(), size)
			}
		}
		for _, announcement := range rpc.GetControl().GetIhave() {
			_ = p.sendIWant(announcement.MessageIDs...)
		}
	}
}

func (p *Peer) applyRPC(o *Observations, rpc *pb.RPC) {
	getName := func(topic string) string { return strings.TrimPrefix(topic, p.topicPrefix) }
	for _, subscription := range rpc.Subscriptions {
		o.Subscriptions[getName(subscription.GetTopicid())] = subscription.GetSubscribe()
	}
	for _, message := range rpc.Publish {
		o.Messages = append(o.Messages, Message{getName(message.GetTopic()), message.Data})
	}
	for _, graft := range rpc.GetControl().GetGraft() {
		o.Mesh[getName(graft.GetTopicID())] = true
	}
	for _, prune := range rpc.GetControl().GetPrune() {
		delete(o.Mesh, getName(prune.GetTopicID()))
	}
	o.AnnouncementCount += len(rpc.GetControl().GetIhave())
}
