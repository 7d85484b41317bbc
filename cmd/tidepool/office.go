package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/agentcli"
	"github.com/tidepool-compute/tidepool/internal/terms"
)

func newOfficeCommand() *cobra.Command {
	return parentCommand("office", "See an office's machines, and set the terms of all of them",
		poolCommand("machines", "List the machines, with when each was last seen and why it rests", "tidepool office machines", listMachines),
		newOfficeSetCommand(), newOfficePauseCommand(),
		poolCommand("resume", "End the office's pause", "tidepool office resume", func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			return show(cmd, writeOfficeTerms)(pool.ChangeTerms(cmd.Context(), client.Terms{Paused: new(false)}))
		}),
	)
}

func listMachines(cmd *cobra.Command, pool *client.Client, _ []string) error {
	const largestPage = 1000
	all, err := pool.Machines(cmd.Context(), "", largestPage)
	for all.Next != "" && err == nil {
		var page client.MachinePage
		page, err = pool.Machines(cmd.Context(), all.Next, largestPage)
		all.Machines, all.Next = append(all.Machines, page.Machines...), page.Next
	}
	return show(cmd, writeMachines)(all, err)
}

func writeMachines(w io.Writer, page client.MachinePage) {
	states, tooOld := map[client.MachineState]int{}, 0
	writeRows(w, "ID NAME SEEN VERSION TERMS CORES STATE", page.Machines, func(m client.Machine) []any {
		state := string(m.State)
		if states[m.State]++; m.Why != "" {
			state += ": " + m.Why
		}
		if m.Terms == client.TermsUnknown {
			tooOld++
		}
		return []any{m.ID, m.Name, when(m.LastSeen), cmp.Or(m.Version, "-"), cmp.Or(m.Terms, "-"), m.Slots, state}
	})
	fmt.Fprintf(w, "\n%s\n", cmp.Or(tally(states), "No machine has joined yet."))
	if tooOld > 0 {
		fmt.Fprintf(w, "Machines whose agent or gateway is too old to report on the office's terms: %s. An old agent keeps only its own until it is updated.\n", count(tooOld))
	}
}

func newOfficeSetCommand() *cobra.Command {
	var given terms.Terms
	flags := agentcli.TermsFlags(&given)
	cmd := poolCommand("set", "Show or change the limits that every machine keeps, beside its own",
		`tidepool office set --hours "Mon-Fri 18-8, Sat-Sun" --rate 10Mbit/s`, func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			var all map[string]json.RawMessage
			changed, change := map[string]json.RawMessage{}, client.Terms{}
			err := json.Unmarshal([]byte(given.Encode()), &all)
			flags.VisitAll(func(flag *pflag.Flag) {
				if key := strings.ReplaceAll(flag.Name, "-", "_"); flag.Changed {
					changed[key] = all[key]
				}
			})
			if len(changed) == 0 {
				return show(cmd, writeOfficeTerms)(pool.Terms(cmd.Context()))
			}
			if err := cmp.Or(err, recode(changed, &change)); err != nil {
				return err
			}
			return show(cmd, writeOfficeTerms)(pool.ChangeTerms(cmd.Context(), change))
		})
	cmd.Long = cmd.Short + ".\nA limit of 0 leaves that term to each machine."
	flags.VisitAll(func(flag *pflag.Flag) { flag.Usage, _, _ = strings.Cut(flag.Usage, "; 0 is") })
	cmd.Flags().AddFlagSet(flags)
	return cmd
}

// recode copies between two types that have the same JSON.
func recode(from, into any) error {
	encoded, err := json.Marshal(from)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, into)
}

func writeOfficeTerms(w io.Writer, view client.Terms) {
	var office terms.Terms
	if err := recode(view, &office); err != nil {
		fmt.Fprintf(w, "The office's terms need a newer tidepool, or --json: %v\n", err)
	} else if phrases := office.Phrases(time.Now()); len(phrases) > 0 {
		fmt.Fprintf(w, "Within its own terms, each machine works %s.\n", strings.Join(phrases, ", "))
	} else {
		fmt.Fprintln(w, "The office sets no limits, so each machine works on its own terms.")
	}
}

func newOfficePauseCommand() *cobra.Command {
	var readEnd func() (time.Time, error)
	cmd := poolCommand("pause", "Stop all the machines, for a time or until resumed", "tidepool office pause --for 48h",
		func(cmd *cobra.Command, pool *client.Client, _ []string) error {
			until, err := readEnd()
			if err != nil {
				return err
			}
			var pause terms.Terms
			pause.Pause(until)
			return show(cmd, writeOfficeTerms)(pool.ChangeTerms(cmd.Context(), client.Terms{Paused: &pause.Paused, PausedUntil: pause.PausedUntil}))
		})
	readEnd = agentcli.PauseFlag(cmd)
	return cmd
}
