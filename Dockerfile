FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETOS TARGETARCH VERSION=development
# The image would otherwise refuse to build if go.mod asks for a later patch than it has.
ENV GOTOOLCHAIN=auto
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN deploy/release "$VERSION" "$TARGETOS/$TARGETARCH" && mkdir /data

FROM scratch
COPY --from=build /src/dist/*/tessel /src/dist/*/tessel-engine /src/dist/*/tessel-signer /bin/
# The authorities that --forward and --snapshot need for an https URL.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
# Inside a container, loopback reaches nobody: publish the RPC port with care.
# These only replace the built-in defaults, so a settings file wins over them.
ENV TESSEL_DEFAULT_DATADIR=/data TESSEL_DEFAULT_RPC=0.0.0.0:7341
VOLUME /data
EXPOSE 7340/udp 7340/tcp 7341/tcp
ENTRYPOINT ["/bin/tessel"]
CMD ["node"]
