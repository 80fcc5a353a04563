package outbox

import (
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// components are the parts of an outbox. Each uses only those before it, except through readObserver and sendGate.onAdvance.
type components struct {
	payments   *paymentTable
	outgoing   *outgoingReader
	querier    *accountQuerier
	writer     *writer
	gate       *sendGate
	scheduler  *scheduler
	session    *nodeSession
	sequencer  *sequencer
	head       *headReader
	answers    *answerHandler
	deliveries *deliveryTracker
	updater    *queueUpdater
	finalizer  *finalizer
	supervisor *supervisor
	lag        *lagMonitor
	submitter  *submitter
	incoming   *incomingReader
}

// componentObserver implements readObserver.
type componentObserver struct {
	*finalizer
	*sendGate
}

// newComponents takes the function that the outgoingReader calls when the first member is followed.
func newComponents(env *environment, followNodes func()) (c components) {
	c.payments = &paymentTable{environment: env, entries: map[UETR]*entry{}, queues: map[uint64]*senderQueue{}}
	c.outgoing = newOutgoingReader(env, followNodes)
	c.querier = &accountQuerier{environment: env, keys: newKeyring(env.ctx, env.options.Keys, env.nodes.GetGenesisRoot())}
	c.writer = &writer{
		environment: env, payments: c.payments, outgoing: c.outgoing,
		id: sdk.NewWriter(), isActive: env.verifier.GetGenesisVersion() >= types.Version3, limiter: stampLimiter{environment: env},
	}
	c.gate = &sendGate{environment: env, outgoing: c.outgoing, writer: c.writer, trigger: newSignal()}
	c.scheduler = &scheduler{environment: env, payments: c.payments, outgoing: c.outgoing, gate: c.gate, trigger: newSignal()}
	c.session = &nodeSession{
		environment: env, payments: c.payments, gate: c.gate, scheduler: c.scheduler,
		contentionSignal: newSignal(), batchLimit: maxSubmitBatch, resendWindow: math.MaxInt32,
	}
	c.sequencer = &sequencer{environment: env, payments: c.payments, writer: c.writer, session: c.session, signers: map[uint64]*accountSigner{}}
	c.head = &headReader{
		environment: env, payments: c.payments, outgoing: c.outgoing, writer: c.writer, scheduler: c.scheduler, session: c.session, sequencer: c.sequencer,
		trigger: newSignal(),
	}
	c.answers = &answerHandler{
		environment: env, payments: c.payments, outgoing: c.outgoing, scheduler: c.scheduler, session: c.session, sequencer: c.sequencer, head: c.head,
		repairSignal: newSignal(),
	}
	c.deliveries = &deliveryTracker{
		environment: env, payments: c.payments, outgoing: c.outgoing, gate: c.gate, scheduler: c.scheduler,
		callers: callerWaker{goroutines: &env.goroutines},
	}
	c.updater = &queueUpdater{
		environment: env, payments: c.payments, writer: c.writer, scheduler: c.scheduler, session: c.session, sequencer: c.sequencer,
		earlyCancellations: map[UETR]bool{},
	}
	c.finalizer = &finalizer{
		environment: env, payments: c.payments, outgoing: c.outgoing, writer: c.writer, gate: c.gate, scheduler: c.scheduler,
		session: c.session, sequencer: c.sequencer, head: c.head, deliveries: c.deliveries,
	}
	c.supervisor = &supervisor{
		environment: env, payments: c.payments, gate: c.gate, scheduler: c.scheduler, session: c.session, sequencer: c.sequencer,
		head: c.head, answers: c.answers, deliveries: c.deliveries,
	}
	c.lag = &lagMonitor{environment: env, payments: c.payments, writer: c.writer, session: c.session, trigger: newSignal()}
	c.submitter = &submitter{
		environment: env, payments: c.payments, querier: c.querier, writer: c.writer, gate: c.gate,
		scheduler: c.scheduler, session: c.session, sequencer: c.sequencer, head: c.head,
		answers: c.answers, lag: c.lag, hedgeTrigger: newSignal(),
	}
	c.incoming = newIncomingReader(env, func(uetr UETR, sender uint64) bool { return c.payments.findQueued(uetr, sender) != nil })

	c.head.task = newSharedTask(c.head.readHead)
	c.gate.onAdvance = c.scheduler.scheduleQueue
	c.outgoing.observer = componentObserver{c.finalizer, c.gate}
	return c
}
