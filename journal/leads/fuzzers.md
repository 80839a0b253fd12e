# The fuzzers, after the fixes of 0.4.0

Each ran for up to ten minutes on b4a9b796. Those of messages (2.3 million inputs) and of saves (0.6 million) found nothing.

That of the protocol stopped at a leak of some kilobytes. It had read a solver's launch, and was writing it again when the key's
text proved not to be UTF-8. The JSON library does not free an object whose constructor throws. A real launch is written from a key
that was read as JSON, so this needs the fuzzer's own round trip. Such a key is now refused as it is read
(`ClusterKey.OneThatCouldNotBeSentOnIsRefusedInAMessage`). That fuzzer has not run since.
