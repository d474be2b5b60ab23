package api

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
)

const (
	pythonModelsPath   = "../../python/ceres_client/models.py"
	pythonModelsUpdate = "go test ./internal/api -run TestPythonModels -update-python-models"
	pythonModelsHeader = `# Code generated from openapi.yaml by "` + pythonModelsUpdate + `". DO NOT EDIT.
"""The JSON objects of the HTTP API. A node of a later release may add keys and values."""

from typing import Literal, NotRequired, TypedDict
`
)

var updatesPythonModels = flag.Bool("update-python-models", false, "rewrite "+pythonModelsPath)

var pythonScalarTypes = map[string]string{"string": "str", "integer": "int", "number": "float", "boolean": "bool"}

// pythonModels converts schemas to Python types. A definition follows those that it uses.
type pythonModels struct {
	t           *testing.T
	source      strings.Builder
	definitions map[string]string
}

// convertSchema returns a type expression. A schema without a name or title is called defaultName.
func (m *pythonModels) convertSchema(reference *openapi3.SchemaRef, defaultName string) string {
	schema := reference.Value
	componentName := strings.TrimPrefix(reference.Ref, "#/components/schemas/")
	name := cmp.Or(schema.Title, componentName, defaultName)
	switch {
	case len(schema.Enum) > 0:
		var values []string
		for _, value := range schema.Enum {
			values = append(values, fmt.Sprintf("%q", value))
		}
		literal := "Literal[" + strings.Join(values, ", ") + "]"
		if name == defaultName {
			return literal
		}
		return m.addDefinition(name, name+" = "+literal+"\n")
	case schema.Type.Is("array"):
		return "list[" + m.convertSchema(schema.Items, strings.TrimSuffix(name, "s")) + "]"
	case schema.AdditionalProperties.Schema != nil:
		return "dict[str, " + m.convertSchema(schema.AdditionalProperties.Schema, name+"Value") + "]"
	case schema.Type.Is("object"):
		return m.addDefinition(name, m.formatTypedDict(name, schema))
	}
	scalarType, isScalar := pythonScalarTypes[strings.Join(schema.Type.Slice(), ",")]
	if !isScalar {
		m.t.Fatalf("schema %s has the type %v, which has no Python type", name, schema.Type)
	}
	return scalarType
}

func (m *pythonModels) formatTypedDict(name string, schema *openapi3.Schema) string {
	var attributes, entries []string
	for _, key := range slices.Sorted(maps.Keys(schema.Properties)) {
		property, defaultName := schema.Properties[key], name
		for word := range strings.SplitSeq(key, "_") {
			defaultName += strings.ToUpper(word[:1]) + word[1:]
		}
		expression := m.convertSchema(property, defaultName)
		if !slices.Contains(schema.Required, key) {
			expression = "NotRequired[" + expression + "]"
		}
		attributes, entries = append(attributes, fmt.Sprintf("    %s: %s\n", key, expression)), append(entries, fmt.Sprintf("%q: %s", key, expression))
		comment := property.Value.Description
		if property.Value.Format == "byte" {
			comment = "Base64. " + comment
		}
		if comment != "" {
			attributes = append(attributes, fmt.Sprintf("    \"\"%q\"\"\n", strings.TrimSpace(comment)))
		}
	}
	if schema.Properties["from"] != nil { // The class syntax cannot name a keyword.
		return fmt.Sprintf("%s = TypedDict(%q, {%s})\n", name, name, strings.Join(entries, ", "))
	}
	return "class " + name + "(TypedDict):\n" + strings.Join(attributes, "")
}

func (m *pythonModels) addDefinition(name, definition string) string {
	existing, isDefined := m.definitions[name]
	if !isDefined {
		m.definitions[name] = definition
		m.source.WriteString("\n\n" + definition)
	} else if existing != definition {
		m.t.Fatalf("two schemas are called %s; give one of them a title", name)
	}
	return name
}

func TestPythonModels(t *testing.T) {
	description, err := loadDescription()
	requireNoError(t, err)
	models := &pythonModels{t: t, definitions: map[string]string{}}
	for _, name := range slices.Sorted(maps.Keys(description.Components.Schemas)) {
		models.convertSchema(&openapi3.SchemaRef{Ref: name, Value: description.Components.Schemas[name].Value}, "")
	}
	expected := pythonModelsHeader + models.source.String()
	if *updatesPythonModels {
		requireNoError(t, os.WriteFile(pythonModelsPath, []byte(expected), 0o600))
	}
	actual, err := os.ReadFile(pythonModelsPath)
	requireNoError(t, err)
	if string(actual) != expected {
		t.Fatalf("%s differs from openapi.yaml; run %s", pythonModelsPath, pythonModelsUpdate)
	}
}
