//go:build mutation

package main

import (
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/mutation"
	"cepheid.example/ceres/internal/sim"
)

type mutationCommands struct {
	Mutate mutateCommand `cmd:"" help:"Remove each safety rule in turn and print the first seed that catches it."`
	Remove removedRule   `placeholder:"RULE" help:"Run without this safety rule."`
}

type removedRule mutation.Rule

// AfterApply is called by kong if the flag is set.
func (r removedRule) AfterApply() error {
	mutation.Remove(mutation.Rule(r))
	return validateRule(mutation.Rule(r))
}

func validateRule(rule mutation.Rule) error {
	if !slices.Contains(mutation.Rules, rule) {
		return fmt.Errorf("unknown rule %q; expected one of %v", rule, mutation.Rules)
	}
	return nil
}

type mutateCommand struct {
	rangeFlags
	Rules []mutation.Rule `help:"The rules to remove. The default is all."`
}

func (c *mutateCommand) Run() error {
	if len(c.Rules) == 0 {
		c.Rules = mutation.Rules
	}
	catchCount, missCount := 0, 0
	for _, rule := range c.Rules {
		if err := validateRule(rule); err != nil {
			return err
		}
		catch, err := sim.FindCatch(rule, c.makeOptions(), c.Seeds, c.Workers)
		if err != nil {
			return err
		}
		switch reason, isRedundant := sim.RedundantRules[rule]; {
		case catch != nil:
			catchCount++
			fmt.Printf("%-33s seed %-8d %s\n", rule, catch.Seed, catch.Failure.Kind)
		case isRedundant:
			fmt.Printf("%-33s not caught in %d seeds, as expected: %s\n", rule, c.Seeds, reason)
		default:
			missCount++
			fmt.Printf("%-33s NOT CAUGHT in %d seeds\n", rule, c.Seeds)
		}
	}
	fmt.Printf("%d of %d rules caught; replay: %s --remove RULE\n", catchCount, len(c.Rules), strings.Replace(c.formatReplay(0), "--seed 0", "--seed SEED", 1))
	if missCount > 0 {
		return errCheckFailed
	}
	return nil
}
