// Leaves those who were not asked out of a question's result, by the rule of internal/resultview/asked.go.

/** @import { Question, QuestionResult } from "./quorumglass.js" */
/** @typedef {{earlier: number, options: number[]}} Condition */

/**
 * A ballot cannot tell one who was not asked from one who left a question blank, but the earlier totals may.
 * @param {QuestionResult[]} results of voters who have this weight between them
 * @param {(Question & {conditions: Condition[]})[]} questions
 * @param {number} weight
 * @param {number} [decimals] those of a weight
 * @returns {QuestionResult[]}
 */
export function withoutUnasked(results, questions, weight, decimals = 0) {
  const rounded = (/** @type {number} */ sum) => Number(sum.toFixed(decimals));
  return results.map((result, i) => {
    const { conditions } = questions[i];
    if (conditions.length === 0) return result;
    const { blank, ...rest } = result;
    const answered = blank === undefined ? Math.max(...result.options.map((row) => row.answered ?? weight)) : rounded(weight - blank);
    const [{ earlier, options }] = conditions;
    const isKnown = conditions.length === 1 && (questions[earlier].max <= 1 || options.length === 1);
    const picked = isKnown ? options.reduce((sum, option) => sum + Number(results[earlier].options[option].total), 0) : 0;
    // No proof stops a ballot from answering what it was not asked.
    const asked = Math.max(rounded(picked), answered);
    const onlyIf = conditions.map((condition) => ({ question: condition.earlier + 1, options: condition.options.map((option) => questions[condition.earlier].options[option]) }));
    return {
      ...rest,
      ...(isKnown && blank !== undefined && { blank: rounded(asked - answered) }),
      asked: { only_if: onlyIf, weight: asked, ...(!isKnown && { only_answers: /** @type {const} */ (true) }) },
    };
  });
}
