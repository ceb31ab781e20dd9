// The first step of a round, which distributes a range of the log.
#pragma once

#include "engine/steps/step_context.h"
#include "engine/steps/write_batch_reader.h"

namespace snapknn::engine {

// Sends the operations of the log segments to the primaries of their IDs. `write_batches` has the contents of
// each input of `request`, and is emptied.
void ScatterWrites(StepContext& context, const pb::StepRequest::Scatter& request,
                   std::span<WriteBatchParts> write_batches);

}  // namespace snapknn::engine
