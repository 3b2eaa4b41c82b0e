package replica

import (
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peerpb"
)

// Notes are what the layers above consensus say to their fellows on the other
// replicas. They share the streams that consensus keeps open, and nothing else
// with it: a note may be lost, and passes whether or not the gate is open.

// Tell sends a note to every peer. It never blocks. The caller must not modify
// data afterward, and must keep it within MaxCommandSize.
func (r *Replica) Tell(topic string, data []byte) {
	for _, peer := range r.network.Peers() {
		r.TellOne(peer, topic, data)
	}
}

// TellOne is Tell for one peer, named by its place in Members.
func (r *Replica) TellOne(peer int, topic string, data []byte) {
	note := &peerpb.Control_Note{Note: &peerpb.Note{Topic: topic, Data: data}}
	r.network.Send(core.Message{From: r.self, To: peer, Control: &peerpb.Control{Kind: note}})
}

// Listen has hear called with each note on a topic, and the peer that is proved to
// have sent it. That peer's other messages wait meanwhile, so hear must not block.
// Call Listen before Run.
func (r *Replica) Listen(topic string, hear func(from int, data []byte)) {
	if r.listeners == nil {
		r.listeners = map[string]func(int, []byte){}
	}
	r.listeners[topic] = hear
}

// receive gives a note to its listener, and any other message to the Node.
func (r *Replica) receive(m core.Message) {
	note := m.Control.GetNote()
	if note == nil {
		r.loop.report(func(n *core.Node) { n.Receive(m) })
		return
	}
	if hear := r.listeners[note.Topic]; hear != nil {
		hear(m.From, note.Data)
	}
}
