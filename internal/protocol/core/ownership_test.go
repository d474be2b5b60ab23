package core

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// visitAssignments calls visit for the target of each assignment in the protocol's production code.
func visitAssignments(t *testing.T, visit func(position token.Position, packageName, target string)) {
	t.Helper()
	paths, err := filepath.Glob("../*/*.go")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d source files (error: %v)", len(paths), err)
	}
	files := token.NewFileSet()
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			var targets []ast.Expr
			switch statement := node.(type) {
			case *ast.AssignStmt:
				targets = statement.Lhs
			case *ast.IncDecStmt:
				targets = []ast.Expr{statement.X}
			}
			for _, target := range targets {
				visit(files.Position(target.Pos()), file.Name.Name, types.ExprString(target))
			}
		}
	}
}

func TestEachFieldOfEnvHasOneWriter(t *testing.T) {
	pattern, writers := regexp.MustCompile(`\benv\.([A-Z]\w*)`), map[string]string{}
	visitAssignments(t, func(position token.Position, packageName, target string) {
		target, _, _ = strings.Cut(target, "[")
		match := pattern.FindStringSubmatch(target)
		if match == nil {
			return
		}
		if writer := writers[match[1]]; writer != "" && writer != packageName {
			t.Errorf("%v: package %s writes Env.%s, and so does %s", position, packageName, match[1], writer)
		}
		writers[match[1]] = packageName
	})
	if writers["View"] != "membership" {
		t.Errorf("Env.View is written by %q; expected membership", writers["View"])
	}
}

func TestNoStateMachineWritesTheFieldsOfAnother(t *testing.T) {
	pattern := regexp.MustCompile(`(?i)^\w+\.(\w+\.)*(installer|viewSync|voter|joiner|leader|forks|runner|tree|barrier|presence|register|restorer)\.`)
	visitAssignments(t, func(position token.Position, _, target string) {
		if pattern.MatchString(target) {
			t.Errorf("%v: %s belongs to another state machine", position, target)
		}
	})
}
