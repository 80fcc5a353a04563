package main

import "encoding/binary"

// gossipScheme sends the whole block as one gossipsub message.
type gossipScheme struct{ *node }

func (s gossipScheme) publishBlock(block uint32, data []byte) {
	binary.LittleEndian.PutUint32(data, block)
	s.publishGossip(data)
}

func (s gossipScheme) handleGossip(data []byte) {
	s.recordDelivery(binary.LittleEndian.Uint32(data), computeHash(data))
}

func (gossipScheme) handleFrame(int, frame) {}
