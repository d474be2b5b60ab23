package api

import (
	"context"

	"cepheid.example/ceres/internal/protocol/model"
)

func (*fakeDevice) SurveyOutboxes(context.Context) (model.OutboxSurvey, error) {
	return model.OutboxSurvey{States: map[model.DeviceID]model.OutboxState{{1}: model.OutboxHasNoSheets}}, nil
}
