package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const natsConfig = `
server_name: n%d
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: peers, listen: %q, routes: ["nats://%s"] }
`

func startNATS(ctx context.Context, s *servers) (put, error) {
	program, err := s.build("github.com/nats-io/nats-server/v2")
	if err != nil {
		return nil, err
	}
	clients, peers, err := freeAddresses()
	if err != nil {
		return nil, err
	}
	for i := range nodes {
		config := fmt.Appendf(nil, natsConfig, i, clients[i], s.path("n%d", i), peers[i], strings.Join(peers, `", "nats://`))
		if err := os.WriteFile(s.path("n%d.conf", i), config, 0o600); err != nil {
			return nil, err
		}
		if err := s.start(program, "--config", s.path("n%d.conf", i)); err != nil {
			return nil, err
		}
	}

	// Writing straight to the stream's leader saves NATS a hop.
	var leader int
	err = untilReady(ctx, func(ctx context.Context) (err error) {
		leader, err = createStream(ctx, clients[0])
		return err
	})
	conns := make([]jetstream.JetStream, connections)
	for i := 0; i < connections && err == nil; i++ {
		conns[i], err = connectNATS(clients[leader])
	}
	return func(ctx context.Context, writer int, _ uint64, record []byte) error {
		_, err := conns[writer%connections].Publish(ctx, "records", record)
		return err
	}, err
}

func connectNATS(address string) (jetstream.JetStream, error) {
	conn, err := nats.Connect("nats://" + address)
	if err != nil {
		return nil, err
	}
	return jetstream.New(conn)
}

func createStream(ctx context.Context, address string) (leader int, err error) {
	conn, err := connectNATS(address)
	if err != nil {
		return 0, err
	}
	defer conn.Conn().Close()
	stream, err := conn.CreateOrUpdateStream(ctx, jetstream.StreamConfig{
		Name: "records", Subjects: []string{"records"}, Replicas: nodes, Storage: jetstream.FileStorage,
	})
	if err != nil {
		return 0, err
	}
	_, err = fmt.Sscanf(stream.CachedInfo().Cluster.Leader, "n%d", &leader)
	return leader, err
}
