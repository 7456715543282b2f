# Chunks in datagrams

**Decision.** Chunks leave QUIC's streams, and go in sealed datagrams with reports, repair and a pace of their own ([the rules](../docs/protocol/spray.md)).
