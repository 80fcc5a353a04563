# Bug 501: a wrong clock at start-up cut a node off

Found by an independent test of the core (model-labelled).

**How it showed.** A node that started with its clock over an hour ahead was refused by its peers after the correction, until another restart. With half of the stake, finality stopped.

libp2p dated its TLS certificate from an hour before the start. NET-TRANSPORT-1 now fixes the dates.

## heron

go-libp2p's TLS transport takes no certificate template, so heron now runs that handshake itself, over the library's identity and its verification, with fixed dates. `TestCertificateIsValidAfterTheClockIsSetBack` failed with the library's dates, and also checks both directions against the library's transport and the refusal of a wrong key. The script and its control pass.

## coot

libp2p's TLS transport takes no certificate template, so coot now runs the handshake itself on libp2p's identity, with fixed dates. `TestCertificateDatesDoNotDependOnTheClock` failed before, and `TestDialRefusesAnotherKey` checks that the key is still verified. The direct port already had fixed dates. The script and its control pass.

## teal

libp2p's TLS transport dated teal's certificate by the clock at start-up, and takes no template. teal now runs the handshake itself, on libp2p's identity and verification, with fixed dates. Test: `TestCertificateDatesDoNotDependOnTheClock`, seen failing with the fix taken out. The script passes; its control was not run.
