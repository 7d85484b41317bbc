package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func startEtcd(ctx context.Context, s *servers) (put, error) {
	program, err := s.build("go.etcd.io/etcd/server/v3")
	if err != nil {
		return nil, err
	}
	clients, peers, err := freeAddresses()
	if err != nil {
		return nil, err
	}
	var members []string
	for i, address := range peers {
		members = append(members, fmt.Sprintf("n%d=http://%s", i, address))
	}
	for i := range nodes {
		err := s.start(program, "--name", fmt.Sprint("n", i), "--data-dir", s.path("n%d", i), "--log-level", "error",
			"--listen-client-urls", "http://"+clients[i], "--advertise-client-urls", "http://"+clients[i],
			"--listen-peer-urls", "http://"+peers[i], "--initial-advertise-peer-urls", "http://"+peers[i],
			"--initial-cluster", strings.Join(members, ","))
		if err != nil {
			return nil, err
		}
	}

	// Writing straight to the leader saves etcd a hop.
	var leader string
	err = untilReady(ctx, func(ctx context.Context) (err error) {
		leader, err = findEtcdLeader(ctx, clients)
		return err
	})
	conns := make([]*etcd.Client, connections)
	for i := 0; i < connections && err == nil; i++ {
		conns[i], err = etcd.New(etcd.Config{Endpoints: []string{leader}, Logger: zap.NewNop()})
	}
	return func(ctx context.Context, writer int, sequence uint64, record []byte) error {
		_, err := conns[writer%connections].Put(ctx, strconv.FormatUint(sequence, 10), string(record))
		return err
	}, err
}

func findEtcdLeader(ctx context.Context, addresses []string) (string, error) {
	conn, err := etcd.New(etcd.Config{Endpoints: addresses, Logger: zap.NewNop()})
	if err != nil {
		return "", err
	}
	defer conn.Close()
	for _, address := range addresses {
		if status, err := conn.Status(ctx, address); err == nil && status.Leader == status.Header.MemberId {
			return address, nil
		}
	}
	return "", errors.New("no leader was elected")
}
